# A closed loop was refused before Linux 6.2

**Found by** an independent model that shortened `tcp_info` with strace.

**Cause.** The age of a connection's backlog advanced only while `tcpi_rcv_wnd` showed an open window. Earlier kernels lack that field, which then read as a full buffer.

**Fix.** All kernels use `SO_MEMINFO`, from Linux 4.12: the window is open while half of the receive buffer is free.

**Test.** frontend `TestSentBytesAreKnownUnlessTheReceiveBufferIsFull` checks the rule. It fails on the old code only with an earlier kernel.
