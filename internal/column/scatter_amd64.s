#include "go_asm.h"
#include "textflag.h"

// Each function is defined by its portable twin in kernels.go. Which copy of
// the table a row adds to may differ.

#define NEXT_LANE(F, at) \
	F(at); \
	ADDQ R15, DI

// EACH_LANE applies a macro to the lanes from SI to CX, while it fetches the R12
// planes listed at R11. The macro is given a byte offset from SI, finds the value
// at DX+SI and the table's copy at DI. Copies start at R14, R15 bytes apart.
#define EACH_LANE(F) \
plane: \
	LEAQ (4*const_fetchRows)(SI), AX; \
	CMPQ AX, CX; \
	JHI  rest; \
	MOVQ SI, R13; \
	DECQ R12; \
	JMI  fetch; \
	MOVQ (R11), R13; \
	ADDQ $8, R11; \
fetch: \
	MOVQ AX, planeEnd-8(SP); \
line: \
	PREFETCHT0 (R13); \
	MOVQ R14, DI; \
	NEXT_LANE(F, 0); NEXT_LANE(F, 4); NEXT_LANE(F, 8); NEXT_LANE(F, 12); \
	NEXT_LANE(F, 16); NEXT_LANE(F, 20); NEXT_LANE(F, 24); F(28); \
	ADDQ $32, SI; \
	ADDQ $64, R13; \
	CMPQ SI, planeEnd-8(SP); \
	JNE  line; \
	JMP  plane; \
rest: \
	MOVQ R14, DI; \
lane: \
	CMPQ SI, CX; \
	JEQ  done; \
	F(0); \
	ADDQ $4, SI; \
	JMP  lane; \
done: \
	RET

// UNPACK_ARGUMENTS leaves the slot's shift in R10, the code's width in R9, and
// in R8 the mask with which PDEP does what packing.split does.
#define UNPACK_ARGUMENTS \
	MOVQ  table_base+0(FP), R14; \
	MOVQ  slots_base+24(FP), SI; \
	MOVQ  slots_len+32(FP), CX; \
	LEAQ  (SI)(CX*4), CX; \
	MOVQ  values_base+48(FP), DX; \
	SUBQ  SI, DX; \
	MOVQ  p+72(FP), AX; \
	MOVQ  packing_slotShift(AX), R10; \
	MOVQ  packing_codeBits(AX), R9; \
	MOVQ  packing_countShift(AX), BX; \
	MOVQ  $-1, R8; \
	BZHIQ R9, R8, R8; \
	BTSQ  BX, R8; \
	MOVQ  packing_copyStride(AX), R15; \
	SHLQ  $3, R15; \
	MOVQ  ahead_base+80(FP), R11; \
	MOVQ  ahead_len+88(FP), R12

#define COUNT(at) \
	MOVL at(SI), AX; \
	SHRL $1, AX; \
	ADCL $0, (DI)(AX*4)

// func scatterCountsBMI2(table, lanes []uint32, p *packing, ahead []*vector)
TEXT ·scatterCountsBMI2(SB), NOSPLIT, $8-80
	MOVQ table_base+0(FP), R14
	MOVQ lanes_base+24(FP), SI
	MOVQ lanes_len+32(FP), CX
	LEAQ (SI)(CX*4), CX
	MOVQ p+48(FP), R15
	MOVQ packing_copyStride(R15), R15
	SHLQ $2, R15
	MOVQ ahead_base+56(FP), R11
	MOVQ ahead_len+64(FP), R12
	EACH_LANE(COUNT)

#define SUM(at) \
	SHRXL R10, at(SI), AX; \
	MOVL  at(SI)(DX*1), BX; \
	PDEPQ R8, BX, BX; \
	ADDQ  BX, (DI)(AX*8)

// func scatterSumsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
TEXT ·scatterSumsBMI2(SB), NOSPLIT, $8-104
	UNPACK_ARGUMENTS
	EACH_LANE(SUM)

#define MOMENTS(at) \
	SHRXL R10, at(SI), AX; \
	MOVL  at(SI)(DX*1), BX; \
	ADDL  AX, AX; \
	PDEPQ R8, BX, BX; \
	ADDQ  BX, (DI)(AX*8); \
	BZHIQ R9, BX, BX; \
	IMULQ BX, BX; \
	ADDQ  BX, 8(DI)(AX*8)

// func scatterMomentsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
TEXT ·scatterMomentsBMI2(SB), NOSPLIT, $8-104
	UNPACK_ARGUMENTS
	EACH_LANE(MOMENTS)
