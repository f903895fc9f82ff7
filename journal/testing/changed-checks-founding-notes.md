# Changed checks: notes of a founding with `NeverServed`

`TestACreateThatIsRefusedTellsTheOtherHostsOfItsGroup` used `NeverServed` to get a group without notes. Such a call now leaves notes, so the test would have passed without the announcement that it is about.
It now deletes host 4's note while that host is stopped. Its assertions are the same.
