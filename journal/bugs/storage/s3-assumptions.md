# Four wrong assumptions about S3 and its client

**Found by** a model-run comparison of the code with S3's and the SDK's references.

**How it showed.** Uploads had no digest, which a bucket with Object Lock demands. `AWS_USE_FIPS_ENDPOINT` or `AWS_USE_DUALSTACK_ENDPOINT` made every call fail. A large upload's refusal lost its reason. Two profiles in the credentials file were mixed.

**Cause.** The client's defaults were taken, and the file was read as flat properties.

**Fix.** Each upload has `Content-MD5`. Both settings and `Expect: 100-continue` are switched off. A file with two profiles is refused. The manual now asks for a lifecycle rule for abandoned parts and deleted versions, which the recorder does not remove, and says that the bucket goes in the path.

**Cost.** One MD5 for each upload. It was tested against mocks, and not against S3 itself.

**Test.** `S3StoreTest`.
