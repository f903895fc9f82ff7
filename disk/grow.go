package disk

// A sync that has to record a file's new size takes about twice as long as one that does not, and twice the disk
// operations. So a log with small writes preallocates its file by writing zeros ahead of its end. Each step of growth
// is a single write, so that it costs few operations too.
const (
	// A step of growth has room for writesPerStep writes, within maxStepBytes.
	writesPerStep, maxStepBytes = 512, 1 << 20
	// Preallocating writes every byte twice. For writes of a page or more, that pays only if a step has room for more
	// than leastWritesPerStep of them.
	leastWritesPerStep = 32
)

// zeros is never written to, so it takes no memory.
var zeros [maxStepBytes + 2*PageBytes]byte

// ZerosAhead returns the zeros that a log should write at offset end, after a write of writeBytes has grown it to
// there. They are at most about limit bytes. They are aligned so that [OS] can write them with direct I/O, because
// Linux would cache them as one large page, which each later write would dirty as a whole. The caller must not change
// them.
func ZerosAhead(end int64, writeBytes int, limit int64) []byte {
	if int64(writeBytes) >= max(PageBytes, min(limit, maxStepBytes)/leastWritesPerStep) {
		return nil
	}
	step := min(max(writesPerStep*writeBytes, directBytes), maxStepBytes) &^ (PageBytes - 1)
	skip := misalignment(zeros[:], end)
	return zeros[skip:][:min(int64(step)+-end&(PageBytes-1), limit)]
}
