package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit"
)

// api returns the HTTP API, which serves every account, wherever it lives. After a 503, or no answer, a client should
// send the same request again, to any host.
func api(client *kit.Client) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, f func(context.Context, *http.Request) (Account, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithTimeout(kit.WithTraceParent(r.Context(), r.Header.Get("Traceparent")), 5*time.Second)
			defer cancel()
			switch a, err := f(ctx, r); {
			case err == nil:
				w.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(w).Encode(a)
			case errors.As(err, new(kit.Refusal)):
				http.Error(w, err.Error(), http.StatusConflict)
			case errors.Is(err, afloat.ErrInvalid) || errors.Is(err, afloat.ErrIDReused):
				http.Error(w, err.Error(), http.StatusBadRequest)
			default:
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
		})
	}
	for path, command := range map[string]*kit.Command[Payment, Account]{"transfers": transfer, "holds": placeHold} {
		handle("PUT /accounts/{name}/"+path+"/{id}", func(ctx context.Context, r *http.Request) (Account, error) {
			var p Payment // JSON turns whatever is not Unicode into U+FFFD, which would be another account's name.
			if err := json.NewDecoder(r.Body).Decode(&p); err != nil || strings.ContainsRune(p.To, utf8.RuneError) {
				return Account{}, errors.Join(errors.New(`send JSON in UTF-8, such as {"to": "bob", "cents": 5}`), err, afloat.ErrInvalid)
			}
			return command.Do(ctx, client, r.PathValue("name"), r.PathValue("id"), p)
		})
	}
	handle("PUT /accounts/{name}/holds/{hold}/captures/{id}", func(ctx context.Context, r *http.Request) (Account, error) {
		return capture.Do(ctx, client, r.PathValue("name"), r.PathValue("id"), r.PathValue("hold"))
	})
	handle("GET /accounts/{name}", func(ctx context.Context, r *http.Request) (Account, error) {
		return balance.Ask(ctx, client, r.PathValue("name"), struct{}{})
	})
	return http.MaxBytesHandler(mux, 4<<10)
}
