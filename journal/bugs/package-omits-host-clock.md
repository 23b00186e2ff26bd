# The package did not load the host's clock

**Found by** an independent test of `ef148fdb`.

**Symptom.** After a hypervisor's pause, a stock client could read a stale value, also in a KVM guest whose host offers its clock. Only a line in the log at the start showed whether a node was protected.

**Cause.** Nothing loads `ptp_kvm` by itself, and the package did not. The unit also allowed the device by a link that udev creates later, while systemd resolves that path before it starts the unit.

**Fix.** The unit requests the drivers through `modprobe@.service`, waits for udev, and allows the class of PTP devices. File modes still keep the node from the others. `modules-load.d` was rejected:
its unit can fail on a host without KVM, and it would not act at an upgrade. The status has `pause_detection`, which reads the host's clock each time, so it also shows a device that has failed.

**Tests.** `TestPauseDetectionFollowsTheDevices`, and the subtest "host clock" of `TestPackagedRelease`, which boots systemd with mocks of `modprobe`, `udevadm` and the device.
No test has a real device, so neither the device policy nor a real pause is tested.

**Cost.** In a KVM guest, each reading of the clock is now a system call and a hypercall. That is not measured. A start waits up to 5 s for a busy udev.
