package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// checkJSON names the line of the first mistake in a file's JSON. A repeated key is one, since decoding would merge or drop its values in silence.
func checkJSON(data []byte) error {
	at := func(offset int64, err error) error {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")), err)
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return errors.New("it is empty")
	}
	var whole json.RawMessage
	err := json.NewDecoder(bytes.NewReader(data)).Decode(&whole)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return at(syntax.Offset, err)
	} else if err != nil {
		return err
	}
	tokens := json.NewDecoder(bytes.NewReader(data))
	if err := checkKeys(tokens); err != nil {
		return at(tokens.InputOffset(), err)
	}
	return nil
}

// checkKeys reads one value. Keys that differ only in case are the same to the decoder.
func checkKeys(tokens *json.Decoder) error {
	first, err := tokens.Token()
	if _, nested := first.(json.Delim); err != nil || !nested {
		return err
	}
	for seen := map[string]bool{}; tokens.More(); {
		if first == json.Delim('{') {
			token, err := tokens.Token()
			if err != nil {
				return err
			}
			key := strings.ToLower(fmt.Sprint(token))
			if seen[key] {
				return fmt.Errorf("%q is given twice", key)
			}
			seen[key] = true
		}
		if err := checkKeys(tokens); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}
