package fleet

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const typedCluster = `{
  "name": "pay", "groups": 4,
  "hosts": [
    {"id": 1, "zone": "Zürich", "admin": "one:7201"},
    {"id": 2, "zone": "b", "admin": "two:7201"}
  ]
}`

func TestAClusterFileMayBeSavedAsPeopleDo(t *testing.T) {
	want, err := parseCluster([]byte(typedCluster))
	if err != nil || want.Hosts[0].Zone != "Zürich" {
		t.Fatal(want, err)
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typedCluster)
	for name, text := range map[string]string{
		"a byte order mark": "\ufeff" + typedCluster,
		"UTF-16":            wide,
		"CRLF":              strings.ReplaceAll(typedCluster, "\n", "\r\n"),
		"comments":          "// payments\n" + strings.Replace(typedCluster, "[", "[ /* rack 7 */", 1) + " // the end",
		"a trailing comma":  strings.Replace(typedCluster, "}\n  ]", "},\n  ],", 1),
	} {
		if got, err := parseCluster([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("with %s: %+v, %v", name, got, err)
		}
	}
}

func TestAMistakeInAClusterFileIsNamedWithItsLine(t *testing.T) {
	for _, c := range []struct{ right, wrong, want string }{
		{`7201"},`, `7201"}`, "line 5, column 5"},
		{`"zone": "b"`, `"zome": "b"`, `line 5: unknown field "zome"`},
		{`"zone": "b"`, `"groups": 1`, `line 2 or 5: unknown field "groups"`},
		{`"zone": "b"`, `"ID": 3`, `line 5: "id" is given twice`},
		{`"id": 2`, `"id": "2"`, "line 5: hosts.id cannot be a JSON string"},
		{`"id": 2`, `"id": 1`, "line 5: host 1 is listed twice"},
		{`"groups": 4`, `"replicas": 3`, "line 2: 3 replicas"},
		{`two:7201`, `two:231011`, "line 5: host 2: the address \"two:231011\" needs a port"},
		{`two:7201`, `two:7201 `, "line 5: host 2: the address \"two:7201 \" has a space"},
		{`"b"`, `"b "`, "line 5: host 2: the zone"},
		{"ü", "\xfc", "line 4 is not UTF-8"},
		{`"pay"`, `“pay”`, "line 2, column 11"},
		{"\n}", "\n}\n{}", "line 8"},
		{typedCluster, "[]", "one JSON object"},
	} {
		if _, err := parseCluster([]byte(strings.Replace(typedCluster, c.right, c.wrong, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gives %v, want %q", c.wrong, err, c.want)
		}
	}
}
