# A TLS key exported by `openssl pkcs12` stopped its node

**Found by.** A model-run test of the operator's tools, which unpacked a `.pfx` as people do.

**How it showed.** The running node kept its old certificate, `keys issue` passed, and the node exited at its next start. One file with both key and chain, or a Latin-1 byte in a comment, was refused too.

**Cause.** Everything in the key's file but the lines of dashes was decoded as base64, including the "Bag Attributes" above the block. The files were read as strict UTF-8. `keys issue` looked at neither.

**Fix.** Only the blocks with the wanted label are read, whatever stands around them. A key of another kind gets a message with the command that converts it. `keys issue` loads every node's pair, as the node would.

**Cost.** A certificate in DER, which the manual never offered, is now refused.

**Test.** `EditedFilesTest.takesTlsFilesAsOpensslExportsThem` and `.issuingKeysNamesATlsKey…`.
