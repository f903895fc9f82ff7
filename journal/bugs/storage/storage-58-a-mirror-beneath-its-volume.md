# storage-58: a mirror was made afresh in what had taken its volume's place

**Who found it.** An independent test of the core.

**How it showed.** The `--into` volume of a live Pebble mirror was mounted over, or unmounted. In 5 of 10 tries the host made a new mirror in the wrong place, and status stayed healthy.

**The cause.** A write failed before the look for the files did, and a failed write has the mirror copied afresh.

**The fix** (`replace`). A mirror whose folder is gone waits for the operator, as one that differs does.

**The test.** `TestAMirrorIsNotMadeAfreshInWhatHasTakenItsVolumesPlace`.

**What is left.** A volume that goes before the mirror's folder has been made.
