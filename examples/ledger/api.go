package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/examples/ledger/book"
	"github.com/afloat-raft/afloat/fleet"
)

// api returns the ledger's HTTP API. After a 503, or no answer, a client should send the same request again, to any
// host.
func api(agent *fleet.Agent) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /books/{book}", inBook(agent, readAccounts))
	mux.Handle("PUT /books/{book}/{verb}/{id}", inBook(agent, command))
	return http.MaxBytesHandler(mux, 4<<10)
}

// inBook finds the book's group, or sends the client on to a host that holds it.
func inBook(agent *fleet.Agent, serve func(http.ResponseWriter, *http.Request, *afloat.Group)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := agent.Waiting(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		dir := agent.Directory()
		n, err := strconv.Atoi(r.PathValue("book"))
		if err == nil && n > len(dir.Groups) { // this host's copy may lag
			ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
			defer cancel()
			if dir, err = agent.Client().Directory(ctx); err != nil {
				http.Error(w, "cannot tell whether there is such a book: "+err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		if err != nil || n < 1 || n > len(dir.Groups) {
			http.Error(w, "books are numbered from 1 to "+strconv.Itoa(len(dir.Groups)), http.StatusNotFound)
			return
		}
		if p := dir.Groups[n-1]; p.Has(agent.Self().ID) {
			serve(w, r, agent.Host().Group(p.Group))
		} else {
			other, _ := dir.Host(p.Hosts[rand.IntN(len(p.Hosts))])
			http.Redirect(w, r, "http://"+other.Client+r.URL.EscapedPath(), http.StatusTemporaryRedirect)
		}
	}
}

func readAccounts(w http.ResponseWriter, r *http.Request, g *afloat.Group) {
	accounts, err := g.Read(r.Context(), nil)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(accounts)
}

func command(w http.ResponseWriter, r *http.Request, g *afloat.Group) {
	c := book.Command{Verb: r.PathValue("verb"), ID: r.PathValue("id")}
	level, known := book.LevelOf(c.Verb)
	if !known {
		http.Error(w, "this version has no such command", http.StatusNotImplemented)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err == nil && len(bytes.TrimSpace(body)) > 0 {
		err = json.Unmarshal(body, &c.Entry)
	}
	// JSON turns invalid UTF-8 into U+FFFD, which could make two different ids, or two accounts, equal.
	if err == nil && (!utf8.ValidString(c.ID) || strings.ContainsRune(c.Entry.Debit+c.Entry.Credit, utf8.RuneError)) {
		err = errors.New("ids and names must be valid UTF-8")
	}
	if err == nil && (c.Entry.Debit == "") != (c.Entry.Credit == "") {
		err = errors.New("an entry needs both a debit and a credit")
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	data, _ := json.Marshal(c) // strings and numbers always encode
	switch result, err := g.Do(r.Context(), afloat.Request{Command: data, Level: level}); {
	case errors.Is(err, afloat.ErrLevel):
		http.Error(w, "this command waits for the rollout's commit", http.StatusNotImplemented)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case len(result.Data) > 0:
		http.Error(w, string(result.Data), http.StatusConflict)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}
