# The package lowered the host's own kernel settings

**Found by** an independent test of `ef148fdb`. The first installation lowered `net.core.rmem_max` from 64 to 16 MiB until the next boot.

**Cause.** `postinst` applied the package's file alone, without the files that take precedence.

**Fix.** It applies those four settings from all files.

**Test.** `TestInstallationAppliesItsSettingsUnlessTheHostOverridesThem`.
