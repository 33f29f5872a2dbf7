#include "go_asm.h"
#include "textflag.h"

// Each function is defined by its portable twin in kernels.go. Which copy of
// the table a row adds to may differ.

// FOUR applies a macro to four lanes, each with the next copy of the table.
#define FOUR(F, at) \
	F(at); ADDQ R15, DI; F(at+4); ADDQ R15, DI; F(at+8); ADDQ R15, DI; F(at+12); ADDQ R15, DI

// EACH_FOUR applies a macro to the lanes from SI to CX, four at a time, while it fetches
// the R12 planes listed at R11. The macro is given a byte offset from SI, finds the values
// at DX+SI and the table's copy at DI. Copies start at R14, R15 bytes apart.
#define EACH_FOUR(F) \
plane: \
	CMPQ SI, CX; \
	JEQ  done; \
	LEAQ (4*const_fetchRows)(SI), R9; \
	MOVQ SI, R13; \
	DECQ R12; \
	JMI  line; \
	MOVQ (R11), R13; \
	ADDQ $8, R11; \
line: \
	PREFETCHT0 (R13); \
	MOVQ R14, DI; \
	F(0); F(16); \
	ADDQ $32, SI; \
	ADDQ $64, R13; \
	CMPQ SI, R9; \
	JNE  line; \
	JMP  plane; \
done: \
	VZEROUPPER; \
	RET

// UNPACK_ARGUMENTS leaves the slot's shift in R10, the code's width in R9, the count's shift
// in BX, and in R8 the mask with which PDEP does what packing.split does.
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

#define UNPACK_COUNTS \
	MOVQ table_base+0(FP), R14; \
	MOVQ lanes_base+24(FP), SI; \
	MOVQ lanes_len+32(FP), CX; \
	LEAQ (SI)(CX*4), CX; \
	MOVQ p+48(FP), R15; \
	MOVQ packing_copyStride(R15), R15; \
	SHLQ $2, R15; \
	MOVQ ahead_base+56(FP), R11; \
	MOVQ ahead_len+64(FP), R12

#define COUNT(at) \
	MOVL at(SI), AX; \
	SHRL $1, AX; \
	ADCL $0, (DI)(AX*4)

#define FOUR_COUNTS(at) FOUR(COUNT, at)

// func scatterCountsBMI2(table, lanes []uint32, p *packing, ahead []*vector)
TEXT ·scatterCountsBMI2(SB), NOSPLIT, $0-80
	UNPACK_COUNTS
	EACH_FOUR(FOUR_COUNTS)

#define SUM(at) \
	SHRXL R10, at(SI), AX; \
	MOVL  at(SI)(DX*1), BX; \
	PDEPQ R8, BX, BX; \
	ADDQ  BX, (DI)(AX*8)

#define FOUR_SUMS(at) FOUR(SUM, at)

// func scatterSumsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
TEXT ·scatterSumsBMI2(SB), NOSPLIT, $0-104
	UNPACK_ARGUMENTS
	EACH_FOUR(FOUR_SUMS)

// FOUR_ADDENDS leaves the two words that each of four rows adds in X2 to X5. Y13 has the
// bits of a code, Y14 the bit to be counted, and Y15 how far that moves.
#define FOUR_ADDENDS(at) \
	VPMOVZXDQ    at(SI)(DX*1), Y0; \
	VPAND        Y13, Y0, Y1; \
	VPAND        Y14, Y0, Y0; \
	VPSLLVQ      Y15, Y0, Y0; \
	VPOR         Y1, Y0, Y0; \
	VPMULUDQ     Y1, Y1, Y1; \
	VPUNPCKLQDQ  Y1, Y0, Y2; \
	VPUNPCKHQDQ  Y1, Y0, Y3; \
	VEXTRACTI128 $1, Y2, X4; \
	VEXTRACTI128 $1, Y3, X5

#define ADD_BOTH(at, X) \
	SHRXL   R10, at(SI), AX; \
	ADDL    AX, AX; \
	VPADDQ  (DI)(AX*8), X, X; \
	VMOVDQU X, (DI)(AX*8); \
	ADDQ    R15, DI

#define FOUR_MOMENTS(at) \
	FOUR_ADDENDS(at); ADD_BOTH(at, X2); ADD_BOTH(at+4, X3); ADD_BOTH(at+8, X4); ADD_BOTH(at+12, X5)

#define BROADCAST(R, X, Y) VMOVQ R, X; VPBROADCASTQ X, Y

#define UNPACK_MOMENTS \
	UNPACK_ARGUMENTS; \
	BZHIQ R9, R8, AX; \
	BROADCAST(AX, X13, Y13); \
	INCQ  AX; \
	BROADCAST(AX, X14, Y14); \
	SUBQ  R9, BX; \
	BROADCAST(BX, X15, Y15)

// func scatterMomentsAVX2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
//
// A core stores about once a cycle, so a slot's two words are added as one vector.
TEXT ·scatterMomentsAVX2(SB), NOSPLIT, $0-104
	UNPACK_MOMENTS
	EACH_FOUR(FOUR_MOMENTS)

// The steady twins wait for each row before they begin the next, so the processor guesses nothing about their slots.

#define STEADY_COUNT(at) COUNT(at); LFENCE
#define FOUR_STEADY_COUNTS(at) FOUR(STEADY_COUNT, at)

// func steadyCountsBMI2(table, lanes []uint32, p *packing, ahead []*vector)
TEXT ·steadyCountsBMI2(SB), NOSPLIT, $0-80
	UNPACK_COUNTS
	EACH_FOUR(FOUR_STEADY_COUNTS)

// MATCH counts one lane in each of 16 lanes that has its slot, if its lowest bit is set. Y0 and Y1 have
// the 16 with that bit set, and Y2 and Y3 their counts.
#define MATCH(at) \
	VPBROADCASTD at(SI), Y4; \
	VPCMPEQD     Y4, Y0, Y5; \
	VPCMPEQD     Y4, Y1, Y4; \
	VPSUBD       Y5, Y2, Y2; \
	VPSUBD       Y4, Y3, Y3

#define SLOT(at) MOVL at(SI), AX; SHRL $1, AX
#define MATCH_FOUR(at) MATCH(at); MATCH(at+4); MATCH(at+8); MATCH(at+12)

#define READ_FOUR(at, X) \
	SLOT(at);    VMOVD   (DI)(AX*4), X; \
	SLOT(at+4);  VPINSRD $1, (DI)(AX*4), X, X; \
	SLOT(at+8);  VPINSRD $2, (DI)(AX*4), X, X; \
	SLOT(at+12); VPINSRD $3, (DI)(AX*4), X, X

#define WRITE_FOUR(at, X, counts) \
	VPADDD       counts, X, X; \
	SLOT(at);    VMOVD   X, (DI)(AX*4); \
	SLOT(at+4);  VPEXTRD $1, X, (DI)(AX*4); \
	SLOT(at+8);  VPEXTRD $2, X, (DI)(AX*4); \
	SLOT(at+12); VPEXTRD $3, X, (DI)(AX*4)

// func bunchedCountsAVX2(table, lanes []uint32, p *packing, ahead []*vector)
//
// It reads the slots of 16 lanes before it writes any, and then waits. Lanes of one slot all write its whole sum.
// It uses the table's first copy, and fetches nothing ahead.
TEXT ·bunchedCountsAVX2(SB), NOSPLIT, $0-80
	MOVQ     table_base+0(FP), DI
	MOVQ     lanes_base+24(FP), SI
	MOVQ     lanes_len+32(FP), CX
	LEAQ     (SI)(CX*4), CX
	VPCMPEQD Y15, Y15, Y15
	VPSRLD   $31, Y15, Y15

bunch:
	CMPQ SI, CX
	JEQ  done
	READ_FOUR(0, X6); READ_FOUR(16, X7); READ_FOUR(32, X8); READ_FOUR(48, X9)
	VPOR  (SI), Y15, Y0
	VPOR  32(SI), Y15, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	MATCH_FOUR(0); MATCH_FOUR(16); MATCH_FOUR(32); MATCH_FOUR(48)
	VEXTRACTI128 $1, Y2, X4
	VEXTRACTI128 $1, Y3, X5
	WRITE_FOUR(0, X6, X2); WRITE_FOUR(16, X7, X4); WRITE_FOUR(32, X8, X3); WRITE_FOUR(48, X9, X5)
	LFENCE
	ADDQ $64, SI
	JMP  bunch

done:
	VZEROUPPER
	RET

#define STEADY_SUM(at) SUM(at); LFENCE
#define FOUR_STEADY_SUMS(at) FOUR(STEADY_SUM, at)

// func steadySumsBMI2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
TEXT ·steadySumsBMI2(SB), NOSPLIT, $0-104
	UNPACK_ARGUMENTS
	EACH_FOUR(FOUR_STEADY_SUMS)

#define STEADY_BOTH(at, X) ADD_BOTH(at, X); LFENCE
#define FOUR_STEADY_MOMENTS(at) \
	FOUR_ADDENDS(at); STEADY_BOTH(at, X2); STEADY_BOTH(at+4, X3); STEADY_BOTH(at+8, X4); STEADY_BOTH(at+12, X5)

// func steadyMomentsAVX2(table []uint64, slots, values []uint32, p *packing, ahead []*vector)
TEXT ·steadyMomentsAVX2(SB), NOSPLIT, $0-104
	UNPACK_MOMENTS
	EACH_FOUR(FOUR_STEADY_MOMENTS)
