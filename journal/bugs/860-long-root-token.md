# 860. A peer's file gave away a founding token of over 64 bytes

**Fixed.** A cluster that was founded earlier with such a token must revoke `root`, since its files have given it away already.

Every peer's file has the SHA-256 of the founding token. SCRAM derives its keys by HMAC with the token as the key, and HMAC replaces a key of over 64 bytes by its SHA-256.
So for such a token the fingerprint was as good as the token at the PostgreSQL port, and whoever read one peer's file could log in as the administrator.
Tokens that Shardcount makes have 32 or 51 bytes. But `host --token` takes any length, and `openssl rand -hex 64` gives 128.

It was found by reading, while working out how to keep a token in 64 bytes until its key is needed.

A long founding token now gets a prefix before it is hashed. Peers still take a token whose plain fingerprint is in their file, so no cluster loses its administrator.

`a_token_of_any_length_gives_its_key_and_what_peers_keep_of_it_does_not` in `crates/peer/src/scram.rs` shows that the plain fingerprint yields the client's key from 65 bytes on, and that the new one does not.
