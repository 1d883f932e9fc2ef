# The image had no locales

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** Against a database in `en_US.UTF-8`, a node with only the image's locales refused every order of text with `0A000`.

**Cause.** Debian's slim image has only `C` and `C.UTF-8`.

**Fix.** The image installs `locales-all`, and the `.deb` recommends `locales`. No image was built, since no Docker engine was at hand, so the fix is only read.

**Cost.** That package's size, which was not measured.

**Test.** `TestTheImageBringsTheLocalesThatNodesOrderBy` reads the Dockerfile's last stage.
