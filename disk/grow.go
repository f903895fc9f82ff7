package disk

// A sync that has to record a file's new size takes about twice as long as one that does not, and twice the operations.
// So a log with small writes keeps zeros ahead of itself. Each step of them is one write, so that it costs few operations too.
const (
	// A step of growth has room for writesPerStep writes, within maxStepBytes.
	writesPerStep, maxStepBytes = 512, 1 << 20
	// Whole pages are worth writing twice only if a step has room for more than leastWritesPerStep of their writes.
	leastWritesPerStep = 32
)

// zeros is never written to, so it takes no memory.
var zeros [maxStepBytes + 2*PageBytes]byte

// ZerosAhead returns the zeros that a log should write at its end, after a write of so many bytes has grown it to that end.
// They are at most about limit bytes, and lie in memory so that [OS] can write them past the page cache.
// Linux would cache them as one large page, which each later write would dirty as a whole. The caller must not change them.
func ZerosAhead(end int64, writeBytes int, limit int64) []byte {
	if int64(writeBytes) >= max(PageBytes, min(limit, maxStepBytes)/leastWritesPerStep) {
		return nil
	}
	step := min(max(writesPerStep*writeBytes, directBytes), maxStepBytes) &^ (PageBytes - 1)
	skip := misalignment(zeros[:], end)
	return zeros[skip:][:min(int64(step)+-end&(PageBytes-1), limit)]
}
