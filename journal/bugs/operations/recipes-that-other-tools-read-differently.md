# Two recipes that other tools read differently

> Area: operations. Status: current. Result: The shipped authorities have a key usage, and the image names its data folder's owner.

**Certificates.** Python 3.13 verifies strictly by default, and trusts no authority that lacks a key usage. Neither the manual's recipe nor `make-certificates.sh` gave one.
Both now do. The step `shipped_certificates` runs `openssl verify -x509_strict`, which failed before with "CA cert does not include key usage extension".

**The image.** It relied on `WORKDIR` after `USER` to give that user the data folder. Docker's classic builder is reported to give it to root, and the node could then not
write to a new volume. The folder is now copied from an empty stage with `--chown`. Buildah gives it to 65532. The classic builder was not run.
