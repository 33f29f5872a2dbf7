package kernel

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Branches and addresses come only from flags and general registers. So they can't follow from a vector's bits if
// no instruction moves bits from a vector to those, and if scalar instructions read only public memory.
var (
	// These write no flag and no general register, and take the same time for any operands.
	vectorInstructions = strings.Fields(`VMOVDQU VMOVDQU64 VPTERNLOGQ VPAND VPANDQ VPANDN VPANDNQ VPOR VPXOR VPXORQ VPADDB VPADDQ
		VPOPCNTQ VPSADBW VPSHUFB VPSHUFD VPERMQ VSHUFI64X2 VPSLLQ VPSRLQ VPSRLW VPCMPEQD VBROADCASTI128 VZEROUPPER`)
	scalarInstructions = strings.Fields(`MOVQ MOVL MOVWLZX ADDQ SUBQ IMULQ SHLQ NEGQ DECQ CMPQ TESTQ JMP JGE JB JZ JNZ RET`)
	// These take an address and don't read what is there into any register.
	addressInstructions = []string{"LEAQ", "PREFETCHT0", "PREFETCHT1"}

	vectorOperand  = regexp.MustCompile(`^([YZ]\d+|\$\w+|-?\d*\([A-W]\w+\)(\([A-W]\w+\*\d\))?|nibbles<>\+\d+\(SB\))$`)
	vectorRegister = regexp.MustCompile(`\b[XYZK]\d+\b`)
	// Public memory is the arguments, and what SI points to: instructions, pairs and programs.
	publicMemory = regexp.MustCompile(`^(\w+\+\d+\(FP\)|\d*\(SI\))$`)
	// In the machine, DI points to the cursors and DX to the routines. In nextTile, BX walks along the cursors.
	machineMemory = regexp.MustCompile(`^(\d+\(DI\)\(AX\*8\)|\(DX\)\(AX\*8\)|nextTile<>\(SB\))$`)
	cursorMemory  = regexp.MustCompile(`^\d*\(BX\)$`)
	// These are all the ways in which SI, and in the machine DI and DX, get their values.
	publicPointer = regexp.MustCompile(`^(MOVQ (pairs|pairs_base|program|cursors_base)\+\d+\(FP\)|ADDQ (\$\d+|R11)|MOVQ R14|LEAQ routines\d<>\(SB\)), `)
)

func findLeak(assembly string) error {
	function := ""
	for number, line := range strings.Split(assembly, "\n") {
		if name, ok := strings.CutPrefix(line, "TEXT "); ok {
			function = name
		}
		line, isInstruction := strings.CutPrefix(line, "\t")
		if !isInstruction {
			if !regexp.MustCompile(`^($|//|#include|TEXT |DATA |GLOBL |\w+:$)`).MatchString(line) {
				return fmt.Errorf("line %d is unknown: %s", number+1, line)
			}
			continue
		}
		if !isSafe(function, line) {
			return fmt.Errorf("line %d may leak: %s", number+1, line)
		}
	}
	return nil
}

func isSafe(function, line string) bool {
	name, rest, _ := strings.Cut(line, " ")
	operands := strings.Split(rest, ", ")
	if slices.Contains(vectorInstructions, name) {
		return rest == "" || !slices.ContainsFunc(operands, func(o string) bool {
			return !vectorOperand.MatchString(o) || strings.Contains(o, "(SI)")
		})
	}
	inMachine := strings.Contains(function, "<>") || strings.HasPrefix(function, "·tiles")
	if last := operands[len(operands)-1]; (last == "SI" || inMachine && (last == "DI" || last == "DX")) && !publicPointer.MatchString(line) {
		return false
	}
	if vectorRegister.MatchString(rest) {
		return false
	}
	return slices.Contains(addressInstructions, name) ||
		slices.Contains(scalarInstructions, name) && !slices.ContainsFunc(operands, func(o string) bool {
			return strings.Contains(o, "(") && !publicMemory.MatchString(o) && (!inMachine || !machineMemory.MatchString(o)) &&
				(!strings.HasPrefix(function, "nextTile") || !cursorMemory.MatchString(o))
		})
}

func TestNoBranchOrAddressFollowsFromAVector(t *testing.T) {
	for _, name := range []string{"avx512_amd64.s", "avx2_amd64.s"} {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if err := findLeak(string(text)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestPlantedLeaksAreFound(t *testing.T) {
	for _, leak := range []string{
		"VPTEST Y0, Y0", "VPTESTMQ Z0, Z0, K1", "VMOVQ X0, AX", "MOVQ X0, AX", "MOVQ (BX), AX", "CMPQ (CX), $0", "MOVQ BX, SI",
		"MOVQ (DI)(AX*1), AX", "VPGATHERQQ (DI)(Z0*8), K1, Z1", "VMOVDQU64 (BX), K1, Z0", "VMOVDQU64 Z0, (SI)", "BYTE $0x90",
		"MOVQ CX, DI", "ADDQ $8, AX; MOVQ (BX), AX",
	} {
		if findLeak("TEXT op8x8<>(SB), NOSPLIT, $0\n\t"+leak) == nil {
			t.Errorf("%q passes", leak)
		}
	}
}
