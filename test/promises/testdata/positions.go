// This file is laid over examples/payments in the rig's own build of it, to put the kit's positions within the rig's reach.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/afloat-raft/afloat/kit"
)

// handlePositions pays one cent for a PUT, and otherwise peeks. It answers with a position and the account's cents.
func handlePositions(mux *http.ServeMux, client *kit.Client) {
	mux.HandleFunc("/positions/{name}/{position}", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), 300*time.Millisecond)
		defer cancel()
		var a Account
		var at kit.Position
		_, err := fmt.Sscanf(r.PathValue("position"), "%d-%d", &at.Group, &at.Index)
		if r.Method == http.MethodPut {
			a, at, err = transfer.DoWithPosition(ctx, client, r.PathValue("name"), rand.Text(), Payment{To: "nobody", Cents: 1})
		} else if err == nil {
			a, at, err = balance.Peek(ctx, client, r.PathValue("name"), at, struct{}{})
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(w, "%d-%d %d", at.Group, at.Index, a.Cents)
	})
}
