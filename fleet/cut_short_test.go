package fleet

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAStatusThatRunsOutOfTimeAfterItsReportsDoesNotSayThatNoHostAnswers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		c := f.clientBehind(time.Minute, func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.URL.Path == "/v1/directory" {
				cancel()
			}
			return next.RoundTrip(r)
		})
		c.timeout = time.Minute
		if _, err := c.Status(ctx); !errors.Is(err, context.Canceled) || strings.Contains(err.Error(), "none of") {
			t.Errorf("status says: %v", err)
		}
	})
}
