# Inline commands were misread

**How it showed.** `SET k "hello"` stored the quotes, and a `DEL` of a key with a Unicode space deleted other keys.

**The cause.** The line was split at every Unicode space, and quotes were ordinary bytes.

**The fix.** It is split at ASCII spaces, tabs and returns. A line with a quote, a zero byte, a vertical tab or a form feed is refused, since Redis reads those otherwise.

**The test.** `TestAnInlineCommandMeansWhatItDoesToRedisOrIsRefused` fails without the fix, and passes with it.

**The cost.** A value with quotes must be sent as a bulk string, as every client library does.

**Attack.** Someone else went through Redis's rules for a line, byte by byte: blanks, backslashes, quotes within a word, empty lines and bytes that are not UTF-8. This was read, not run against Redis. It held.
