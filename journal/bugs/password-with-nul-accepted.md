# A password repeated after a NUL byte was accepted

**Found by** a model-run test of earlier leads. `abcdefgh\0abcdefgh` passed for `abcdefgh`, and `a` for `a\0a\0a\0a\0a`.

**Cause.** bcrypt repeats the NUL-terminated password to fill its key.

**Fix.** A login with a NUL byte gets 401, and such a password cannot be set.

**Alternatives and other places.** Generated passwords use SHA-256 and were not affected. Passwords above bcrypt's 72 bytes were already refused.

**Test.** `TestPasswordWithNULByteIsRefused` failed without the fix.

**Cost.** A stored password with a NUL byte stops working and must be set again. Its hash cannot be recognized, so a shorter equivalent works until then.
