#include "textflag.h"

#define SYS_read        0
#define SYS_dup2        33
#define SYS_clone       56
#define SYS_exit        60
#define SYS_setsid      112
#define SYS_prctl       157
#define SYS_close_range 436

#define CLONE_VM    0x100
#define SIGCHLD     17
#define PR_SET_NAME 15

DATA name<>(SB)/14, $"afloat-keeper\x00"
GLOBL name<>(SB), RODATA, $14
GLOBL unread<>(SB), NOPTR, $1

// func spawn(pipe int) int
TEXT ·spawn(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ  pipe+0(FP), R12
	MOVL  $(CLONE_VM|SIGCHLD), DI
	XORL  SI, SI
	MOVL  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ    keeper
	MOVQ  AX, ret+8(FP)
	RET

	// The stack is still the host's, so from here on only registers are used.
keeper:
	// Keep the pipe, and no other file. If that fails, leave at once.
	MOVQ  R12, DI
	XORL  SI, SI
	MOVL  $SYS_dup2, AX
	SYSCALL
	TESTQ AX, AX
	JNZ   exit
	MOVL  $1, DI
	MOVL  $-1, SI
	XORL  DX, DX
	MOVL  $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNZ   exit

	// Leave the host's process group, so as not to be killed or stopped with it.
	MOVL $SYS_setsid, AX
	SYSCALL
	MOVL $PR_SET_NAME, DI
	LEAQ name<>(SB), SI
	MOVL $SYS_prctl, AX
	SYSCALL

	// Nothing is ever written, so this returns when the host's end is closed.
	XORL DI, DI
	LEAQ unread<>(SB), SI
	MOVL $1, DX
	MOVL $SYS_read, AX
	SYSCALL

exit:
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL
	JMP  exit
