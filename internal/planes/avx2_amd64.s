#include "go_asm.h"
#include "textflag.h"
#include "fetch_amd64.h"

// Each function is defined by its portable twin in kernels.go.

// EACH_PIECE applies a macro to a quarter of a tile and to Y0 to Y7.
#define EACH_PIECE(F) \
	F(0, Y0); F(32, Y1); F(64, Y2); F(96, Y3); \
	F(128, Y4); F(160, Y5); F(192, Y6); F(224, Y7)

#define LOAD(at, Y)        VMOVDQU at(DI), Y
#define STORE(at, Y)       VMOVDQU Y, at(DI)
#define XOR(at, Y)         VPXOR at(DI), Y, Y
#define AND(at, Y)         VPAND at(DI), Y, Y
#define NOT_OPERAND(at, Y) VPXOR at(DI), Y15, Y8; VPAND Y8, Y, Y
#define NOT_HELD(at, Y)    VPANDN at(DI), Y, Y
#define NOT_EITHER(at, Y)  VPOR at(DI), Y, Y; VPXOR Y15, Y, Y
#define ZERO(at, Y)        VPXOR Y, Y, Y

// CHOOSE takes the operand's bit where PICK, an AND or ANDN with the selector at BX, keeps it.
#define CHOOSE(PICK, at, Y) \
	VMOVDQU at(BX), Y9; \
	VPXOR   at(DI), Y, Y8; \
	PICK    Y8, Y9, Y8; \
	VPXOR   Y8, Y, Y

#define NEGATE(at, Y)          VPXOR Y15, Y, Y
#define HELD_OR_OPERAND(at, Y) CHOOSE(VPANDN, at, Y)
#define OPERAND_OR_HELD(at, Y) CHOOSE(VPAND, at, Y)

// func executeAVX2(code []instruction, operands, ahead []*vector)
//
// The registers hold a quarter of a vector, so the code runs four times.
TEXT ·executeAVX2(SB), NOSPLIT, $0-72
	MOVQ     operands_base+24(FP), DX
	VPCMPEQB Y15, Y15, Y15
	XORL     R8, R8
	START_FETCHING(1)

quarter:
	MOVQ code_base+0(FP), SI
	MOVQ code_len+8(FP), CX

next:
	DECQ CX
	JMI  done
	FETCH_IF_DUE(256, run)
	FETCH_FOUR(0)

run:
	MOVL (SI), AX
	ADDQ $4, SI
	MOVL AX, BX
	SHRL $const_opcodeBits, BX
	MOVQ (DX)(BX*8), DI
	ADDQ R8, DI
	ANDL $((1<<const_opcodeBits)-1), AX
	CMPL AX, $const_opLoad
	JEQ  load
	JHI  storeOrXor
	CMPL AX, $const_negateHeld
	JEQ  notHeld
	JHI  notEither
	CMPL AX, $const_negateOperand
	JEQ  notOperand
	EACH_PIECE(AND)
	JMP  next

notOperand:
	EACH_PIECE(NOT_OPERAND)
	JMP next

notHeld:
	EACH_PIECE(NOT_HELD)
	JMP next

notEither:
	EACH_PIECE(NOT_EITHER)
	JMP next

load:
	EACH_PIECE(LOAD)
	JMP next

storeOrXor:
	CMPL AX, $const_opXor
	JEQ  xor
	JHI  choose
	EACH_PIECE(STORE)
	JMP  next

xor:
	EACH_PIECE(XOR)
	JMP next

choose:
	ADDQ R11, R12 // it is two instructions
	DECQ CX
	MOVL (SI), AX
	ADDQ $4, SI
	MOVL AX, BX
	SHRL $const_opcodeBits, BX
	MOVQ (DX)(BX*8), BX
	ADDQ R8, BX
	ANDL $((1<<const_opcodeBits)-1), AX
	CMPL AX, $const_holdIfClear
	JEQ  operandOrHeld
	JHI  operandOrNotHeld
	CMPL AX, $const_negateIfClear
	JEQ  heldOrNotOperand
	EACH_PIECE(HELD_OR_OPERAND)
	JMP  next

heldOrNotOperand:
	EACH_PIECE(NEGATE)
	EACH_PIECE(HELD_OR_OPERAND)
	EACH_PIECE(NEGATE)
	JMP next

operandOrNotHeld:
	EACH_PIECE(NEGATE)

operandOrHeld:
	EACH_PIECE(OPERAND_OR_HELD)
	JMP next

done:
	ADDQ $(const_tileBytes/4), R8
	CMPQ R8, $const_tileBytes
	JLT  quarter
	VZEROUPPER
	RET

// The set bits of each value of a nibble.
DATA nibbleCounts<>+0(SB)/8, $0x0302020102010100
DATA nibbleCounts<>+8(SB)/8, $0x0403030203020201
GLOBL nibbleCounts<>(SB), RODATA|NOPTR, $16

// Every second bit, pair and nibble.
DATA alternate<>+0(SB)/4, $0x55555555
DATA alternate<>+4(SB)/4, $0x33333333
DATA alternate<>+8(SB)/4, $0x0f0f0f0f
GLOBL alternate<>(SB), RODATA|NOPTR, $12

#define OPERAND(AT, R) \
	MOVL AT, R; \
	MOVQ (DX)(R*8), R

// COUNT_PAIR counts b against the low nibbles of a in Y8 and the high ones in
// Y9. They are summed apart because a whole tile would just overflow one byte.
#define COUNT_PAIR(B, LOW, HIGH) \
	VMOVDQU (B)(CX*1), Y10; \
	VPSRLW  $4, Y10, Y11; \
	VPAND   Y8, Y10, Y10; \
	VPAND   Y9, Y11, Y11; \
	VPSHUFB Y10, Y14, Y10; \
	VPSHUFB Y11, Y14, Y11; \
	VPADDB  Y10, LOW, LOW; \
	VPADDB  Y11, HIGH, HIGH

#define ADD_PAIR(at, LOW, HIGH) \
	VPSADBW Y12, LOW, LOW; \
	VPSADBW Y12, HIGH, HIGH; \
	VPADDQ  HIGH, LOW, LOW; \
	VPADDQ  at(DI), LOW, LOW; \
	VMOVDQU LOW, at(DI)

// func countPairsAVX2(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)
TEXT ·countPairsAVX2(SB), NOSPLIT, $0-104
	MOVQ           quads_base+0(FP), SI
	MOVQ           operands_base+24(FP), DX
	MOVQ           chunks+48(FP), R14
	SHLQ           $6, R14
	MOVQ           sums_base+56(FP), DI
	VPXOR          Y12, Y12, Y12
	VPBROADCASTD   alternate<>+8(SB), Y13
	VBROADCASTI128 nibbleCounts<>(SB), Y14
	XORL           R15, R15

quad:
	CMPQ R15, quads_len+8(FP)
	JEQ  done
	OPERAND(16(SI), R10)
	OPERAND(20(SI), R11)
	OPERAND(24(SI), R12)
	OPERAND(28(SI), R13)
	XORL BX, BX
	MOVQ R10, R8 // with no plane left to fetch, fetch one that is here
	CMPQ R15, ahead_len+88(FP)
	JGE  row
	MOVQ ahead_base+80(FP), R8
	MOVQ (R8)(R15*8), R8

row:
	CMPL (SI)(BX*4), $const_operandLow
	JEQ  nextRow
	OPERAND((SI)(BX*4), AX)
	EACH_PIECE(ZERO)
	XORL CX, CX

piece:
	PREFETCHT0 (R8)(CX*1)
	VMOVDQU    (AX)(CX*1), Y8
	VPSRLW     $4, Y8, Y9
	VPAND      Y13, Y8, Y8
	VPAND      Y13, Y9, Y9
	COUNT_PAIR(R10, Y0, Y1)
	COUNT_PAIR(R11, Y2, Y3)
	COUNT_PAIR(R12, Y4, Y5)
	COUNT_PAIR(R13, Y6, Y7)
	ADDQ       $32, CX
	CMPQ       CX, R14
	JLT        piece

	ADD_PAIR(0, Y0, Y1)
	ADD_PAIR(64, Y2, Y3)
	ADD_PAIR(128, Y4, Y5)
	ADD_PAIR(192, Y6, Y7)

nextRow:
	ADDQ $256, DI
	INCQ BX
	CMPQ BX, $4
	JLT  row
	INCQ R15
	ADDQ $quad__size, SI
	JMP  quad

done:
	VZEROUPPER
	RET

// Unpacking works within 128-bit halves, which this undoes in advance:
// doubleword 4h+k takes doubleword 2k+h.
DATA doublewordOrder<>+0(SB)/8, $0x0705030106040200
GLOBL doublewordOrder<>(SB), RODATA|NOPTR, $8

#define PLANE(at, Y) \
	MOVQ    at(BX), AX; \
	VMOVDQU (AX)(SI*1), Y

// SWAP is swapBits, with the mask in Y9.
#define SWAP(A, B, shift) \
	VPSRLQ $shift, A, Y8; \
	VPXOR  B, Y8, Y8; \
	VPAND  Y9, Y8, Y8; \
	VPXOR  Y8, B, B; \
	VPSLLQ $shift, Y8, Y8; \
	VPXOR  Y8, A, A

// EIGHT_PLANES leaves row 8i+j of 256 in byte i of register j.
#define EIGHT_PLANES(GET) \
	GET(0, Y0); GET(8, Y1); GET(16, Y2); GET(24, Y3); \
	GET(32, Y4); GET(40, Y5); GET(48, Y6); GET(56, Y7); \
	VPBROADCASTD alternate<>+8(SB), Y9; \
	SWAP(Y0, Y4, 4); SWAP(Y1, Y5, 4); SWAP(Y2, Y6, 4); SWAP(Y3, Y7, 4); \
	VPBROADCASTD alternate<>+4(SB), Y9; \
	SWAP(Y0, Y2, 2); SWAP(Y1, Y3, 2); SWAP(Y4, Y6, 2); SWAP(Y5, Y7, 2); \
	VPBROADCASTD alternate<>+0(SB), Y9; \
	SWAP(Y0, Y1, 1); SWAP(Y2, Y3, 1); SWAP(Y4, Y5, 1); SWAP(Y6, Y7, 1)

#define IN_MASK(at, Y) \
	MOVQ  at(BX), AX; \
	VPAND (AX)(SI*1), Y10, Y

#define UNPACK(LOW, HIGH, A, B, L, H) \
	LOW  B, A, L; \
	HIGH B, A, H

#define PUT_HALVES(Y, at) \
	VEXTRACTI128 $0, Y, at(R10); \
	VEXTRACTI128 $1, Y, (128+at)(R10)

// func decodeAVX2(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32, mask *vector)
//
// For each 256 rows, every 8 planes become one byte of each row on the stack,
// and then the four bytes of each row are brought together.
TEXT ·decodeAVX2(SB), 0, $1056-56
	MOVQ  firstChunk+16(FP), SI
	SHLQ  $6, SI
	MOVQ  lanes_base+24(FP), DI
	MOVQ  lanes_len+32(FP), CX
	LEAQ  31(SP), R8
	ANDQ  $-32, R8
	MOVQ  laneBytes+8(FP), DX
	SHLQ  $8, DX
	ADDQ  R8, DX // the end of the bytes that have planes
	LEAQ  1024(R8), R9
	VPXOR Y0, Y0, Y0
	MOVQ  DX, R10

zero:
	CMPQ    R10, R9
	JEQ     piece
	VMOVDQA Y0, (R10)
	ADDQ    $32, R10
	JMP     zero

piece:
	MOVQ planes+0(FP), BX
	MOVQ R8, R10

byte:
	CMPQ R10, DX
	JEQ  join
	MOVQ mask+48(FP), AX
	VMOVDQU (AX)(SI*1), Y10
	EIGHT_PLANES(IN_MASK)
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y0, Y1, Y8, Y9)
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y2, Y3, Y10, Y11)
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y4, Y5, Y12, Y13)
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y6, Y7, Y14, Y15)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y8, Y10, Y0, Y1)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y9, Y11, Y2, Y3)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y12, Y14, Y4, Y5)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y13, Y15, Y6, Y7)
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y0, Y4, Y8, Y9)
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y1, Y5, Y10, Y11)
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y2, Y6, Y12, Y13)
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y3, Y7, Y14, Y15)
	PUT_HALVES(Y8, 0); PUT_HALVES(Y9, 16); PUT_HALVES(Y10, 32); PUT_HALVES(Y11, 48)
	PUT_HALVES(Y12, 64); PUT_HALVES(Y13, 80); PUT_HALVES(Y14, 96); PUT_HALVES(Y15, 112)
	ADDQ $64, BX
	ADDQ $256, R10
	JMP  byte

join:
	VPMOVZXBD doublewordOrder<>(SB), Y8
	XORL      AX, AX
	CMPQ      laneBytes+8(FP), $2
	JGT       rows
	VPXOR     Y6, Y6, Y6

narrowRows:
	VPERMD (R8)(AX*1), Y8, Y0
	VPERMD 256(R8)(AX*1), Y8, Y1
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y0, Y1, Y4, Y5)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y4, Y6, Y0, Y1)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y5, Y6, Y2, Y3)
	STORE(0, Y0); STORE(32, Y1); STORE(64, Y2); STORE(96, Y3)
	ADDQ   $128, DI
	ADDQ   $32, AX
	CMPQ   AX, $256
	JLT    narrowRows
	JMP    next

rows:
	VPERMD (R8)(AX*1), Y8, Y0
	VPERMD 256(R8)(AX*1), Y8, Y1
	VPERMD 512(R8)(AX*1), Y8, Y2
	VPERMD 768(R8)(AX*1), Y8, Y3
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y0, Y1, Y4, Y5)
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Y2, Y3, Y6, Y7)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y4, Y6, Y0, Y1)
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y5, Y7, Y2, Y3)
	STORE(0, Y0); STORE(32, Y1); STORE(64, Y2); STORE(96, Y3)
	ADDQ   $128, DI
	ADDQ   $32, AX
	CMPQ   AX, $256
	JLT    rows

next:
	ADDQ $32, SI
	SUBQ $256, CX
	JGT  piece
	VZEROUPPER
	RET

#define MASKED(at, Y) \
	PLANE(at, Y); \
	MOVQ  (maskedPlanes_masks+at)(BX), AX; \
	VPAND (AX)(SI*1), Y, Y

// JOIN_BYTES and JOIN_HALVES each make a register's share of the lanes twice as wide.
#define JOIN_BYTES(at, Y) \
	VPUNPCKLBW at(R8), Y, Y8; \
	VPUNPCKHBW at(R8), Y, Y9

#define JOIN_HALVES(at, LOW, HIGH) \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y8, LOW, Y12, Y13); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y9, HIGH, Y8, Y9); \
	STORE(4*at, Y12); STORE(4*at+32, Y13); STORE(4*at+64, Y8); STORE(4*at+96, Y9)

// The lowest byte of 32 lanes is in Y, and the others have been put aside at R8.
#define TWO_BYTES(at, Y) \
	JOIN_BYTES(at, Y); \
	JOIN_HALVES(at, Y15, Y15)

#define FOUR_BYTES(at, Y) \
	JOIN_BYTES(at, Y); \
	VMOVDQA    (256+at)(R8), Y11; \
	VPUNPCKLBW (512+at)(R8), Y11, Y10; \
	VPUNPCKHBW (512+at)(R8), Y11, Y11; \
	JOIN_HALVES(at, Y10, Y11)

#define PUT_ASIDE(at, Y) VMOVDQA Y, at(R10)

// func dealAVX2(planes *maskedPlanes, firstChunk int, lanes []uint32)
//
// It is decodeAVX2 without the shuffles that put the rows in order.
TEXT ·dealAVX2(SB), 0, $800-40
	MOVQ  planes+0(FP), R9
	MOVQ  maskedPlanes_laneBytes(R9), R11
	MOVQ  firstChunk+8(FP), SI
	SHLQ  $6, SI
	MOVQ  lanes_base+16(FP), DI
	MOVQ  lanes_len+24(FP), CX
	LEAQ  31(SP), R8
	ANDQ  $-32, R8
	VPXOR Y15, Y15, Y15
	EACH_PIECE(ZERO)
	MOVQ  R8, R10
	EACH_PIECE(PUT_ASIDE)
	LEAQ  512(R8), R10
	EACH_PIECE(PUT_ASIDE)

piece:
	LEAQ -1(R11), DX

byte:
	MOVQ DX, BX
	SHLQ $6, BX
	ADDQ R9, BX
	EIGHT_PLANES(MASKED)
	DECQ DX
	JMI  join
	MOVQ DX, R10
	SHLQ $8, R10
	ADDQ R8, R10
	EACH_PIECE(PUT_ASIDE)
	JMP  byte

join:
	CMPQ R11, $2
	JGT  four
	EACH_PIECE(TWO_BYTES)
	JMP  next

four:
	EACH_PIECE(FOUR_BYTES)

next:
	ADDQ $1024, DI
	ADDQ $32, SI
	SUBQ $256, CX
	JGT  piece
	VZEROUPPER
	RET

// The last row of each word of a chunk.
DATA wordEnds<>+0(SB)/8, $0x00ff00bf007f003f
DATA wordEnds<>+8(SB)/8, $0x01ff01bf017f013f
GLOBL wordEnds<>(SB), RODATA|NOPTR, $16

// WEIGH_HALF counts each byte of half a chunk, given its rows' low and high nibbles.
#define WEIGH_HALF(at, LOW, HIGH, Y) \
	VMOVDQU at(AX)(DX*1), Y; \
	VPSRLW  $4, Y, Y11; \
	VPAND   LOW, Y, Y; \
	VPAND   HIGH, Y11, Y11; \
	VPSHUFB Y, Y14, Y; \
	VPSHUFB Y11, Y14, Y11; \
	VPADDB  Y11, Y, Y

// ROWS_HALF finds the nibbles of the mask's rows up to the one in Y0.
#define ROWS_HALF(at, ENDS, LOW, HIGH) \
	VPSUBUSW Y0, ENDS, LOW; \
	VPSRLVQ  LOW, Y15, LOW; \
	VPAND    at(R8)(DX*1), LOW, LOW; \
	VPSRLW   $4, LOW, HIGH; \
	VPAND    Y13, LOW, LOW; \
	VPAND    Y13, HIGH, HIGH

// func weighRowsAVX2(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)
TEXT ·weighRowsAVX2(SB), NOSPLIT, $0-104
	MOVQ           planes_base+0(FP), SI
	MOVQ           mask+24(FP), R8
	MOVQ           lastRows_base+32(FP), R9
	MOVQ           weights_base+56(FP), R10
	MOVQ           ahead_base+80(FP), R11
	VPMOVZXWQ      wordEnds<>+0(SB), Y7
	VPMOVZXWQ      wordEnds<>+8(SB), Y8
	VPXOR          Y12, Y12, Y12
	VPBROADCASTD   alternate<>+8(SB), Y13
	VBROADCASTI128 nibbleCounts<>(SB), Y14
	VPCMPEQB       Y15, Y15, Y15
	XORL           CX, CX

row:
	CMPQ CX, lastRows_len+40(FP)
	JEQ  done
	CMPQ CX, ahead_len+88(FP)
	JGE  weigh
	MOVQ (R11)(CX*8), DI
	FETCH_FOUR(0); FETCH_FOUR(256); FETCH_FOUR(512); FETCH_FOUR(768)

weigh:
	MOVL         (R9)(CX*4), DX
	MOVL         DX, AX
	ANDL         $(const_chunkRows-1), AX
	SUBL         AX, DX
	SHRL         $3, DX
	VMOVQ        AX, X0
	VPBROADCASTQ X0, Y0
	ROWS_HALF(0, Y7, Y1, Y2)
	ROWS_HALF(32, Y8, Y3, Y4)
	VPXOR        Y0, Y0, Y0
	MOVQ         planes_len+8(FP), BX

plane:
	MOVQ    -8(SI)(BX*8), AX
	WEIGH_HALF(0, Y1, Y2, Y5)
	WEIGH_HALF(32, Y3, Y4, Y6)
	VPADDB  Y6, Y5, Y5
	VPSADBW Y12, Y5, Y5
	VPADDQ  Y0, Y0, Y0
	VPADDQ  Y5, Y0, Y0
	DECQ    BX
	JGT     plane

	VEXTRACTI128 $1, Y0, X5
	VPADDQ       X5, X0, X0
	VPSRLDQ      $8, X0, X5
	VPADDQ       X5, X0, X0
	VMOVQ        X0, (R10)(CX*8)
	INCQ         CX
	JMP          row

done:
	VZEROUPPER
	RET

DATA singleBits<>+0(SB)/8, $0x8040201008040201
GLOBL singleBits<>(SB), RODATA|NOPTR, $8

// MEMBER shifts each byte of Y15 up, and puts in whether that byte of Y is a member. A
// shuffle reads the low nibble, and gives 0 if the top bit is set.
#define MEMBER(Y) \
	VPSHUFB  Y, Y10, Y8; \
	VPXOR    Y14, Y, Y9; \
	VPSHUFB  Y9, Y11, Y9; \
	VPOR     Y9, Y8, Y8; \
	VPSRLW   $4, Y, Y; \
	VPAND    Y13, Y, Y; \
	VPSHUFB  Y, Y12, Y; \
	VPAND    Y, Y8, Y8; \
	VPCMPEQB Y, Y8, Y8; \
	VPADDB   Y15, Y15, Y15; \
	VPSUBB   Y8, Y15, Y15

// func lookUpPageAVX2(planes *[pageBits]*vector, members *page, rows *vector, ahead []*vector)
TEXT ·lookUpPageAVX2(SB), NOSPLIT, $0-48
	MOVQ           planes+0(FP), BX
	MOVQ           members+8(FP), AX
	MOVQ           rows+16(FP), DX
	MOVQ           ahead_base+24(FP), R8
	VBROADCASTI128 (AX), Y10
	VBROADCASTI128 16(AX), Y11
	VPBROADCASTQ   singleBits<>(SB), Y12
	VPBROADCASTD   alternate<>+8(SB), Y13
	VPBROADCASTB   singleBits<>+7(SB), Y14
	XORL           SI, SI

piece:
	// Each plane ahead is fetched over four pieces.
	MOVQ SI, AX
	SHRQ $7, AX
	CMPQ AX, ahead_len+32(FP)
	JGE  look
	MOVQ (R8)(AX*8), DI
	MOVL SI, AX
	ANDL $127, AX
	LEAQ (DI)(AX*8), DI
	FETCH_FOUR(0)

look:
	EIGHT_PLANES(PLANE)
	VPXOR   Y15, Y15, Y15
	MEMBER(Y7); MEMBER(Y6); MEMBER(Y5); MEMBER(Y4)
	MEMBER(Y3); MEMBER(Y2); MEMBER(Y1); MEMBER(Y0)
	VMOVDQU Y15, (DX)(SI*1)
	ADDQ    $32, SI
	CMPQ    SI, $const_tileBytes
	JLT     piece
	VZEROUPPER
	RET

DATA laneNumbers<>+0(SB)/8, $0x0706050403020100
GLOBL laneNumbers<>(SB), RODATA|NOPTR, $8

// ADD_LANES adds the lanes in Y3 to the sums. Y0 takes them as whole words, so it
// has each odd lane 2^32 times, and Y1 takes the odd lanes alone.
#define ADD_LANES \
	VPSRLQ   $32, Y3, Y4; \
	VPADDQ   Y3, Y0, Y0; \
	VPADDQ   Y4, Y1, Y1; \
	VPMULUDQ Y3, Y3, Y3; \
	VPMULUDQ Y4, Y4, Y4; \
	VPADDQ   Y4, Y3, Y3; \
	VPADDQ   Y3, Y2, Y2

#define ADD_WORDS(Y, X, R) \
	VEXTRACTI128 $1, Y, X4; \
	VPADDQ       X4, X, X; \
	VPSRLDQ      $8, X, X4; \
	VPADDQ       X4, X, X; \
	VMOVQ        X, R

// LAST_LANES leaves in Y3 the CX lanes at SI, which are fewer than 8, and then zeros.
#define LAST_LANES \
	VMOVQ        CX, X3; \
	VPBROADCASTD X3, Y3; \
	VPMOVZXBD    laneNumbers<>(SB), Y4; \
	VPCMPGTD     Y4, Y3, Y3; \
	VPAND        (SI), Y3, Y3

// func sumLanesAVX2(lanes []uint32) (sum, squares uint64)
TEXT ·sumLanesAVX2(SB), NOSPLIT, $0-40
	MOVQ  lanes_base+0(FP), SI
	MOVQ  lanes_len+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	JMP   more

eight:
	VMOVDQU (SI), Y3
	ADD_LANES
	ADDQ    $32, SI
	SUBQ    $8, CX

more:
	CMPQ CX, $8
	JGE  eight

	LAST_LANES
	ADD_LANES
	VPADDQ       Y1, Y0, Y0
	VPSLLQ       $32, Y1, Y1
	VPSUBQ       Y1, Y0, Y0
	ADD_WORDS(Y0, X0, sum+24(FP))
	ADD_WORDS(Y2, X2, squares+32(FP))
	VZEROUPPER
	RET

// ADD_NARROW adds the lanes in Y3 to the sums in Y0, and their squares to those in Y2.
#define ADD_NARROW \
	VPADDD   Y3, Y0, Y0; \
	VPMADDWD Y3, Y3, Y3; \
	VPADDD   Y3, Y2, Y2

// WIDEN adds each two lanes up to a word. Y1 is zero.
#define WIDEN(Y) \
	VPSRLQ   $32, Y, Y4; \
	VPBLENDD $0xaa, Y1, Y, Y; \
	VPADDQ   Y4, Y, Y

// func sumNarrowLanesAVX2(lanes []uint32) (sum, squares uint64)
TEXT ·sumNarrowLanesAVX2(SB), NOSPLIT, $0-40
	MOVQ  lanes_base+0(FP), SI
	MOVQ  lanes_len+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	JMP   more

sixteen:
	// Two lanes share one, as the halves that VPMADDWD squares and adds.
	VMOVDQU   (SI), Y3
	VPACKUSDW 32(SI), Y3, Y4
	VPADDD    32(SI), Y3, Y3
	VPMADDWD  Y4, Y4, Y4
	VPADDD    Y3, Y0, Y0
	VPADDD    Y4, Y2, Y2
	ADDQ      $64, SI
	SUBQ      $16, CX

more:
	CMPQ    CX, $16
	JGE     sixteen
	CMPQ    CX, $8
	JLT     last
	VMOVDQU (SI), Y3
	ADD_NARROW
	ADDQ    $32, SI
	SUBQ    $8, CX

last:
	LAST_LANES
	ADD_NARROW
	WIDEN(Y0)
	WIDEN(Y2)
	ADD_WORDS(Y0, X0, sum+24(FP))
	ADD_WORDS(Y2, X2, squares+32(FP))
	VZEROUPPER
	RET
