//go:build !unix

package lobby

import "math"

func descriptors() int { return math.MaxInt32 }
