# Sealed exports

## The problem

An export was signed frames, and a frame is only compressed. The WAL holds password hashes and the clear passwords of user mappings, so a lost
stick gave those away. Auditors must still be able to verify an export, and their key file held nothing but public keys.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A passphrase for each export | One more secret to carry beside the stick, and an option is no default |
| Auditors verify without opening, from an index that the sender signs | A receiver's export has no signer. And nobody could compute the WAL's digests again, which is most of the proof |
| Seal under the link key | An auditor would then be able to read the fibre. And a revocation drops that key, so old exports would be lost with it |
| A new key pair for exports | Every site would need another enrolment, and so a trip to the plant |
| **A key derived from the link key, kept after a revocation** | Chosen. Senders and receivers have it already, from the files of 0.1.0 |

The price is that the auditors' file is now a secret, and has to be written once more.

Each frame is sealed by itself, with its number beside it, so `verify` still reads on beyond damage and `import` still takes the sound start of a torn
file. A checksum over each entry's first 12 bytes keeps the search for the next one from decrypting at every offset.
