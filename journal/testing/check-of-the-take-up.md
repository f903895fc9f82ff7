# The check of the take-up

It is under way. [What changed in the rig](changed-checks-grow-promises.md).
