package fleet

import "testing"

func TestAMistakeInAClusterFileIsRefusedWithItsLine(t *testing.T) {
	for text, words := range map[string]string{
		" \n":                                        "it is empty",
		"{\n# the test fleet\n}":                     "line 2, column 1: invalid character '#'",
		"{\n/* the test fleet\n}":                    "line 2, column 1: parsing comment",
		"{\n\"groups\": 8,\n,}":                      "line 3, column 1: invalid character ','",
		"{\n\"groups\":\n}":                          "line 3, column 1: invalid character '}'",
		"{\"replicas\": 5,\n\"Replicas\": 1}":        `line 2: "replicas" is given twice`,
		`{"hosts": [{"id": 1}, {"id": 2, "id": 3}]}`: `line 1: "id" is given twice`,
	} {
		_, err := parseCluster([]byte(text))
		mustFail(t, err, nil, words)
	}
}
