# Import changed a lone surrogate silently

**Found by** a model-run test of earlier leads.

**How it showed.** A UTF-16 file with a lone U+D83D was imported with U+FFFD in a value and in an id, and exit status 0.

**Cause.** The UTF-16 decoder of `golang.org/x/text` replaces invalid code units before the line is validated, and has no strict mode.

**Fix.** A small decoder turns an invalid code unit into invalid UTF-8, so that its line is rejected like one of a UTF-8 file. Rejecting every U+FFFD would have refused valid text.

**Test.** `TestLoneSurrogateRejectsOnlyItsLine` fails without the fix, in both byte orders.

**Cost.** None.
