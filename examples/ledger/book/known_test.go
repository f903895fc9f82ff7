//go:build known_failures

package book

import "testing"

func TestABookWhoseTreeGetsACycleWhileItIsOpenIsCalledDamaged(t *testing.T) {
	withCycle(t, func(b *Book, spoil func()) error {
		spoil()
		_, err := b.Query(t.Context(), nil)
		return err
	})
}
