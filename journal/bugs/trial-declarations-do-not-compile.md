# The package's types failed without `skipLibCheck`

**Found by** a tester (a model) who adopted the client.

**Cause.** `stripInternal` removed types that other declarations named. All tests set that option.

**Fix.** Those types stay in the declarations. No entry exports them.

**Cost.** None.

**Test.** `clients/js/test/declarations.test.ts`, and `TestThePackageInstallsFromAGitURLAndFromItsTarball` for the packed builds.
